package codec

import "encoding/binary"

// ParseHex64 returns the value of 16 hexadecimal digits in either case. It converts eight digits at a time, because the agent
// parses about 20 such IDs for each visit of a plug-in.
func ParseHex64(digits *[16]byte) (value uint64, isValid bool) {
	high, isHighValid := parseHex32(binary.BigEndian.Uint64(digits[:]))
	low, isLowValid := parseHex32(binary.BigEndian.Uint64(digits[8:]))
	return high<<32 | low, isHighValid && isLowValid
}

// parseHex32 converts the eight digits in the bytes of text.
func parseHex32(text uint64) (value uint64, isValid bool) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	// Adding 0x80 - bound to a byte below 0x80 sets its high bit exactly if the byte is at least bound.
	lowerCase := text | 0x20*ones
	digitBits := (text + (0x80-'0')*ones) &^ (text + (0x80-'9'-1)*ones)
	letterBits := (lowerCase + (0x80-'a')*ones) &^ (lowerCase + (0x80-'f'-1)*ones)
	isValid = (digitBits|letterBits)&highBits == highBits && text&highBits == 0
	value = text&(0x0f*ones) + 9*(letterBits>>7&ones)
	value = (value | value>>4) & 0x00ff00ff00ff00ff
	value = (value | value>>8) & 0x0000ffff0000ffff
	return (value | value>>16) & 0xffffffff, isValid
}
