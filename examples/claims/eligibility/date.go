package eligibility

import (
	"time"

	"github.com/nivara-health/quorate/sdk"
)

// ParseYear validates a YYYY-MM-DD date and returns its year. Valid dates
// compare correctly as strings. It avoids time.Parse, which is large and slow in Wasm.
func ParseYear(fieldName, date string) (int, error) {
	if len(date) == len("YYYY-MM-DD") && date[4] == '-' && date[7] == '-' {
		year, month, day := parseDigits(date[:4]), parseDigits(date[5:7]), parseDigits(date[8:])
		if year >= 1 && month >= 1 && month <= 12 && day >= 1 && day <= countDays(year, month) {
			return year, nil
		}
	}
	return 0, sdk.Reject("invalid_claim", fieldName+" is not a valid YYYY-MM-DD date")
}

// ParseServiceYear is ParseYear for the date of a claim, which is at most one day after the UTC date of now.
// That day covers the time zones ahead of UTC.
func ParseServiceYear(date string, now time.Time) (int, error) {
	year, err := ParseYear("service_date", date)
	if err != nil {
		return 0, err
	}
	lastYear, lastMonth, lastDay := now.Add(24 * time.Hour).Date()
	if year*10000+parseDigits(date[5:7])*100+parseDigits(date[8:]) > lastYear*10000+int(lastMonth)*100+lastDay {
		return 0, sdk.Reject("invalid_claim", "service_date is more than one day in the future")
	}
	return year, nil
}

// parseDigits returns -1 if text contains anything but decimal digits.
func parseDigits(text string) int {
	number := 0
	for index := range len(text) {
		digit := text[index] - '0'
		if digit > 9 {
			return -1
		}
		number = 10*number + int(digit)
	}
	return number
}

func countDays(year, month int) int {
	if month == 2 && year%4 == 0 && (year%100 != 0 || year%400 == 0) {
		return 29
	}
	return daysPerMonth[month-1]
}

var daysPerMonth = [12]int{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31}
