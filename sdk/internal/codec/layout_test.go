package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/process/sandbox/structcodec"
)

// fakeGuest holds copies of Go values as a guest's memory would, for the sandbox's codec.
type fakeGuest struct {
	structcodec.Codec
	t       require.TestingT
	layouts []*structcodec.Layout
}

func newFakeGuest(t require.TestingT) *fakeGuest {
	return &fakeGuest{t: t, Codec: structcodec.Codec{Memory: make([]byte, 8), Fuel: math.MaxInt64, MaxOutputBytes: 1 << 24}}
}

func (g *fakeGuest) allocate(content []byte) uint32 {
	g.Memory = append(g.Memory, content...)
	return uint32(len(g.Memory) - len(content))
}

// definePlan gives each list a pool of poolCount elements.
func (g *fakeGuest) definePlan(plan *Plan, poolCount int) *structcodec.Layout {
	pools := map[unsafe.Pointer]uint32{}
	for index := range plan.Fields {
		field := &plan.Fields[index]
		if field.Kind == KindStruct {
			g.definePlan(field.Struct, poolCount)
		}
		if field.Repeated {
			address := g.allocate(make([]byte, 24))
			g.storeHeader(address, make([]byte, poolCount*int(field.Size)), poolCount)
			pools[unsafe.Pointer(&field.pool)] = address
		}
	}
	layout, err := structcodec.ParseLayout(plan.EncodeLayout(func(pool unsafe.Pointer) uint32 { return pools[pool] }),
		func(index uint32) *structcodec.Layout { return g.layouts[index] })
	require.NoError(g.t, err)
	plan.HostIndex, g.layouts = uint32(len(g.layouts)), append(g.layouts, layout)
	return layout
}

// storeHeader allocates content, and stores its address and count at headerAddress.
func (g *fakeGuest) storeHeader(headerAddress uint32, content []byte, count int) uint32 {
	address := g.allocate(content)
	binary.LittleEndian.PutUint64(g.Memory[headerAddress:], uint64(address))
	binary.LittleEndian.PutUint64(g.Memory[headerAddress+8:], uint64(count))
	return address
}

func (g *fakeGuest) copyStruct(plan *Plan, value unsafe.Pointer) uint32 {
	address := g.allocate(unsafe.Slice((*byte)(value), plan.Type.Size()))
	g.copyReferents(plan, value, address)
	return address
}

func (g *fakeGuest) copyReferents(plan *Plan, value unsafe.Pointer, address uint32) {
	unknown := (*UnknownFields)(unsafe.Add(value, plan.unknownOffset)).encoded
	g.storeHeader(address+uint32(plan.unknownOffset), []byte(unknown), len(unknown))
	for _, field := range plan.Fields {
		elements, elementsAddress, count := unsafe.Add(value, field.Offset), address+uint32(field.Offset), 1
		if field.Repeated {
			list := (*sliceHeader)(elements)
			elements, count = list.data, list.length
			elementsAddress = g.storeHeader(elementsAddress, unsafe.Slice((*byte)(elements), count*int(field.Size)), count)
		}
		for index := range uintptr(count) {
			element, elementAddress := unsafe.Add(elements, index*field.Size), elementsAddress+uint32(index*field.Size)
			switch field.Kind {
			case KindString, KindBytes:
				g.storeHeader(elementAddress, []byte(*(*string)(element)), len(*(*string)(element)))
			case KindStruct:
				g.copyReferents(field.Struct, element, elementAddress)
			}
		}
	}
}

func (g *fakeGuest) encodeStruct(layout *structcodec.Layout, address uint32) []byte {
	encoded, err := g.Append([]byte{}, layout, address)
	require.NoError(g.t, err)
	return encoded
}

// decodeMarked requires that the codec marks every byte that it changes.
func (g *fakeGuest) decodeMarked(layout *structcodec.Layout, address, dataAddress uint32, length int) error {
	expected := slices.Clone(g.Memory)
	var ranges [][2]int
	g.MarkWritten = func(address, length int) { ranges = append(ranges, [2]int{address, address + length}) }
	err := g.Decode(layout, address, dataAddress, uint32(length))
	for _, marked := range ranges {
		copy(expected[marked[0]:marked[1]], g.Memory[marked[0]:])
	}
	require.True(g.t, slices.Equal(expected, g.Memory))
	return err
}

func corruptBytes(t *rapid.T, data []byte) {
	for range rapid.IntRange(1, 4).Draw(t, "change count") {
		data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "byte")
	}
}

func TestSandboxEncodesLikePlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rowGenerator.Draw(t, "row")
		expected := encodeRow(t, value)
		old := decodeRow[oldRow](t, expected)
		for plan, pointer := range map[*Plan]unsafe.Pointer{newRowPlan[row](t): unsafe.Pointer(&value), newRowPlan[oldRow](t): unsafe.Pointer(&old)} {
			guest := newFakeGuest(t)
			require.Equal(t, expected, guest.encodeStruct(guest.definePlan(plan, 0), guest.copyStruct(plan, pointer)))
		}
	})
}

func TestSandboxDecodesLikePlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value, isCorrupt := rowGenerator.Draw(t, "row"), rapid.Bool().Draw(t, "is corrupt")
		data := encodeRow(t, value)
		if isCorrupt && len(data) > 0 {
			corruptBytes(t, data)
		}
		guest, plan, poolCount := newFakeGuest(t), newRowPlan[row](t), rapid.SampledFrom([]int{2, 1000}).Draw(t, "pool count")
		layout, address := guest.definePlan(plan, poolCount), guest.allocate(make([]byte, plan.Type.Size()))
		switch err := guest.decodeMarked(layout, address, guest.allocate(data), len(data)); {
		case err == nil:
			expected := decodeRow[row](t, data)
			require.Equal(t, guest.encodeStruct(layout, guest.copyStruct(plan, unsafe.Pointer(&expected))), guest.encodeStruct(layout, address))
		case isCorrupt:
			require.True(t, errors.Is(err, structcodec.ErrUnsupported) || errors.Is(err, structcodec.ErrPoolTooSmall), err)
		default:
			require.ErrorIs(t, err, structcodec.ErrPoolTooSmall)
			require.Greater(t, max(len(value.Items), len(value.Numbers), len(value.Texts), len(value.Floats)), poolCount)
		}
	})
}

func TestSandboxCodecLimits(t *testing.T) {
	guest, plan := newFakeGuest(t), newRowPlan[row](t)
	layout := guest.definePlan(plan, 0)
	address := guest.copyStruct(plan, unsafe.Pointer(&row{Numbers: make([]int, 1000)}))
	_, err := guest.Append(nil, layout, uint32(len(guest.Memory)))
	require.ErrorIs(t, err, structcodec.ErrOutOfBounds)
	guest.MaxOutputBytes = 100
	_, err = guest.Append(nil, layout, address)
	require.ErrorIs(t, err, structcodec.ErrOutputTooLong)
	guest.Fuel = 1000
	_, err = guest.Append(nil, layout, address)
	require.ErrorIs(t, err, structcodec.ErrFuelExhausted)
	require.Negative(t, guest.Fuel)
}

// FuzzSandboxCodec requires that no descriptor or memory causes a panic or an unmarked write.
func FuzzSandboxCodec(f *testing.F) {
	guest, plan := newFakeGuest(f), newRowPlan[row](f)
	guest.definePlan(plan, 2)
	value := row{Flag: true, Text: "text", Items: []item{{Name: "name", Ratio: 1}}, Numbers: []int{1}, Floats: []float32{2}}
	address, data := guest.copyStruct(plan, unsafe.Pointer(&value)), encodeRow(f, value)
	f.Add(plan.EncodeLayout(func(unsafe.Pointer) uint32 { return 8 }), slices.Concat(guest.Memory, data), address, uint32(len(guest.Memory)))
	f.Fuzz(func(t *testing.T, descriptor, memory []byte, address, dataAddress uint32) {
		layout, err := structcodec.ParseLayout(descriptor, func(uint32) *structcodec.Layout { return guest.layouts[0] })
		if err != nil {
			return
		}
		fuzzed := newFakeGuest(t)
		fuzzed.Memory, fuzzed.Fuel = slices.Clone(memory), 1e6
		_, _ = fuzzed.Append(nil, layout, address)
		_ = fuzzed.decodeMarked(layout, address, dataAddress, len(memory)-int(dataAddress))
	})
}
