package rowupdate

import (
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

type account struct {
	codec.UnknownFields
	Name   string   `quorate:"1,name"`
	Total  int64    `quorate:"2,total"`
	Ratio  float64  `quorate:"3,ratio"`
	Count  uint8    `quorate:"4,count"`
	Tags   []string `quorate:"5,tags"`
	IsOpen bool     `quorate:"6,is_open"`
	Copy   int16    `quorate:"300,copy"`
}

func newDeclaration(conditions, assignments string) *Declaration {
	splitStatements := func(text string) []string { return strings.FieldsFunc(text, func(r rune) bool { return r == ';' }) }
	fields := []Field{
		{"name", 1, KindString, 0}, {"total", 2, KindInt, 64}, {"ratio", 3, KindOther, 64}, {"count", 4, KindUint, 8},
		{"is_open", 6, KindBool, 0}, {"copy", 300, KindInt, 16},
	}
	return &Declaration{
		Payload: fields, Rows: []Row{{Table: "account", KeyTemplate: "a/{name}/{#name}", Fields: fields}},
		Conditions: splitStatements(conditions), Assignments: splitStatements(assignments),
	}
}

func encodeAccount(t *testing.T, value account) []byte {
	plan, err := codec.NewRowPlan(reflect.TypeFor[account]())
	require.NoError(t, err)
	return plan.Append(nil, unsafe.Pointer(&value))
}

func drawAccount(random *rand.Rand) account {
	totals := []int64{0, 1, -1, 200, math.MaxInt16, math.MinInt16 - 1, math.MaxInt64, math.MinInt64}
	return account{
		Name: strings.Repeat("n", random.IntN(2)*random.IntN(200)), Total: totals[random.IntN(len(totals))], Ratio: float64(random.IntN(2)),
		Count: uint8(random.IntN(3)), Tags: make([]string, random.IntN(3)), IsOpen: random.IntN(4) > 0, Copy: int16(random.IntN(2)),
	}
}

func TestUpdateEqualsGoCodeOrDoesNotApply(t *testing.T) {
	update, err := Compile(newDeclaration("account.is_open == true; payload.count != 2",
		"account.copy = account.total; account.total += payload.total; account.total -= payload.copy; account.count -= 1; account.is_open = payload.is_open"))
	require.NoError(t, err)
	random, appliedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		row, payload := drawAccount(random), drawAccount(random)
		sum := new(big.Int).Add(big.NewInt(row.Total), big.NewInt(payload.Total))
		isExpected := row.IsOpen && payload.Count != 2 && int64(int16(row.Total)) == row.Total && row.Count > 0 &&
			sum.IsInt64() && sum.Sub(sum, big.NewInt(int64(payload.Copy))).IsInt64()
		var values Values
		encoded := encodeAccount(t, row)
		require.Equal(t, isExpected, update.Evaluate(&values, encodeAccount(t, payload), [][]byte{encoded}), "%+v %+v", row, payload)
		if isExpected {
			appliedCount++
			row.Copy, row.Total, row.Count, row.IsOpen = int16(row.Total), sum.Int64(), row.Count-1, payload.IsOpen
			require.Equal(t, encodeAccount(t, row), update.AppendRow(nil, 0, encoded, &values))
		}
	}
	require.Greater(t, appliedCount, 500)
}

func TestKeyHasLiteralsFieldsAndLengthPrefixes(t *testing.T) {
	update, err := Compile(newDeclaration("", "account.count = 1"))
	require.NoError(t, err)
	require.Equal(t, "a/r05/M17/7:r05/M17", string(update.AppendKey(nil, 0, encodeAccount(t, account{Name: "r05/M17"}))))
	require.Equal(t, "a//0:", string(update.AppendKey(nil, 0, nil)))
}

func TestUpdateDoesNotApplyToAValueThatItsCallbackCouldNotDecode(t *testing.T) {
	update, err := Compile(newDeclaration("account.is_open == false", "account.count += 1"))
	require.NoError(t, err)
	for name, row := range map[string]string{
		"truncated": "\x0a\x05a", "out of order": "\x20\x01\x10\x01", "repeated": "\x20\x01\x20\x01", "mistyped": "\x22\x00",
		"out of range": "\x20\x80\x02", "field 0": "\x00\x00", "wire type 5": "\x1d\x00\x00\x00\x00", "huge length": "\x0a\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
		"too large": string(encodeAccount(t, account{Name: strings.Repeat("n", MaxValueBytes)})),
	} {
		require.False(t, update.Evaluate(&Values{}, nil, [][]byte{[]byte(row)}), name)
		update.AppendKey(nil, 0, []byte(row))
	}
}

func TestCompileNamesTheFault(t *testing.T) {
	withRow := func(row Row) *Declaration {
		declaration := newDeclaration("", "account.count = 1")
		declaration.Rows = append(declaration.Rows, row)
		return declaration
	}
	for expected, declaration := range map[string]*Declaration{
		"has no assignment":                       newDeclaration("account.count == 1", ""),
		"17 conditions and assignments":           newDeclaration(strings.Repeat("account.count == 1;", 16), "account.count = 1"),
		"with spaces between them":                newDeclaration("", "account.count+=1"),
		`operator is "=", expected == or !=`:      newDeclaration("account.count = 1", "account.count = 1"),
		`operator is "==", expected =, += or -=`:  newDeclaration("", "account.count == 1"),
		`"other.count" does not begin with`:       newDeclaration("", "other.count = 1"),
		`"count" does not begin with`:             newDeclaration("", "count = 1"),
		`"account.ratio" is not a top-level`:      newDeclaration("", "account.total = account.ratio"),
		"the payload is read-only":                newDeclaration("", "payload.count = 1"),
		"is a bool, expected an integer":          newDeclaration("", "account.is_open += true"),
		"a bool and the other an integer":         newDeclaration("", "account.count = payload.is_open"),
		`"1" is not true, false or a field`:       newDeclaration("", "account.is_open = 1"),
		"an integer from 0 to 255":                newDeclaration("", "account.count = 256"),
		"or that of an earlier row":               withRow(Row{Table: "account"}),
		"a record has no key":                     withRow(Row{Table: "other", IsRecord: true, KeyTemplate: "a"}),
		"the braces are unbalanced":               withRow(Row{Table: "other", KeyTemplate: "{name"}),
		`"total" is not a top-level string field`: withRow(Row{Table: "other", KeyTemplate: "{#total}"}),
		"has 0 rows":                              {Assignments: []string{"account.count = 1"}},
	} {
		_, err := Compile(declaration)
		require.ErrorContains(t, err, expected)
	}
}
