package eligibility

import (
	"testing"
	"time"
)

func TestUnixDayAgreesWithPackageTime(t *testing.T) {
	for day := time.Date(1, time.January, 1, 0, 0, 0, 0, time.UTC); day.Year() <= 9999; day = day.Add(24 * time.Hour) {
		if actual, expected := ConvertToDate(day).getUnixDay(), day.Unix()/secondsPerDay; actual != expected {
			t.Fatalf("getUnixDay of %v is %d, expected %d", day, actual, expected)
		}
	}
}

func FuzzParseDate(f *testing.F) {
	f.Add("2028-02-29")
	f.Add("2100-02-29")
	f.Fuzz(func(t *testing.T, date string) {
		expected, expectedErr := time.Parse(time.DateOnly, date)
		parsed, err := ParseDate("date", date)
		if isValid := expectedErr == nil && expected.Year() >= 1; isValid != (err == nil) || isValid && parsed != ConvertToDate(expected) {
			t.Fatalf("ParseDate(%q) = %d, %v; time.Parse gives %v, %v", date, parsed, err, expected, expectedErr)
		}
	})
}
