package eligibility

import (
	"testing"
	"time"
)

func FuzzParseYear(f *testing.F) {
	f.Add("2028-02-29")
	f.Add("2100-02-29")
	f.Fuzz(func(t *testing.T, date string) {
		expected, expectedErr := time.Parse(time.DateOnly, date)
		year, err := ParseYear("date", date)
		if isValid := expectedErr == nil && expected.Year() >= 1; isValid != (err == nil) || isValid && year != expected.Year() {
			t.Fatalf("ParseYear(%q) = %d, %v; time.Parse gives %v, %v", date, year, err, expected, expectedErr)
		}
	})
}
