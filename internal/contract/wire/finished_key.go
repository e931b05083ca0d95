package wire

// FinishedKey is the beginning of a decoded idempotency key, as a partition stores it for payment matching. With a
// billion keys on either side, a listed key equals another by chance in one of 10^10 comparisons of a listing.
type FinishedKey [12]byte
