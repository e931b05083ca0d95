// Package replicapb holds the messages and the stored records of a replica.
package replicapb

// Encode encodes a message of this package, which cannot fail.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
