package limits

// MaxDependentRowCount bounds the rows that are deleted with one that has expired.
const MaxDependentRowCount = 16
