package eligibility

import "github.com/nivara-health/quorate/sdk"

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
