package eligibility

import (
	"time"

	"github.com/nivara-health/quorate/sdk"
)

const secondsPerDay = 24 * 60 * 60

// Date is a valid date as the decimal number YYYYMMDD.
type Date int

// ParseDate validates a YYYY-MM-DD date. Valid dates also compare
// correctly as strings. It avoids time.Parse, which is large and slow in Wasm.
func ParseDate(fieldName, date string) (Date, error) {
	if len(date) == len("YYYY-MM-DD") && date[4] == '-' && date[7] == '-' {
		year, month, day := parseDigits(date[:4]), parseDigits(date[5:7]), parseDigits(date[8:])
		if year >= 1 && month >= 1 && month <= 12 && day >= 1 && day <= countDays(year, month) {
			return Date(year*10000 + month*100 + day), nil
		}
	}
	return 0, sdk.Reject("invalid_claim", fieldName+" is not a valid YYYY-MM-DD date")
}

// ParseServiceDate is ParseDate for the date of a claim, which is at most one day after the UTC date of now.
// That day covers the time zones ahead of UTC.
func ParseServiceDate(date string, now time.Time) (Date, error) {
	parsedDate, err := ParseDate("service_date", date)
	if err == nil && parsedDate.getUnixDay() > now.Unix()/secondsPerDay+1 {
		return 0, sdk.Reject("invalid_claim", "service_date is more than one day in the future")
	}
	return parsedDate, err
}

// ConvertToDate returns the date of instant, in its location.
func ConvertToDate(instant time.Time) Date {
	year, month, day := instant.Date()
	return Date(year*10000 + int(month)*100 + day)
}

// GetEndUnixSeconds returns the last second of d in UTC, which is never 0.
func (d Date) GetEndUnixSeconds() int64 { return (d.getUnixDay()+1)*secondsPerDay - 1 }

// getUnixDay counts the days since 1970-01-01. Its years begin in March, so that a leap day is their last.
func (d Date) getUnixDay() int64 {
	const unixEpochDay = 719_469
	monthsSinceMarch := d.getMonthIndex() - 2
	year, month := monthsSinceMarch/12, monthsSinceMarch%12
	return int64(365*year + year/4 - year/100 + year/400 + (153*month+2)/5 + int(d%100) - unixEpochDay)
}

// getMonthIndex counts the months since January of the year 0.
func (d Date) getMonthIndex() int { return int(d/10000*12 + d/100%100 - 1) }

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
