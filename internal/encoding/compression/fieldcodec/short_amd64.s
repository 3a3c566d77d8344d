#include "go_asm.h"
#include "textflag.h"

// This file follows encodeField and encodeValue in encoder.go. It compares 64 bytes at a time and computes most operands
// without a branch, because the lengths of values are random. PaddingBytes makes each load safe.

#define ENCODER R15
#define INPUT SI
#define OUTPUT DI
#define START BX     // The offset of the field, and from `value` on that of the next.
#define PREVIOUS R9  // The slot of the last field.
#define SLOT R11
#define FLAGS R10    // The length of the run, to which the bits of an operation are added.
#define OPERATION R14 // The address of the operation byte. While a field is parsed, the length of its key.
#define VALUE R12    // The offset of the value, and later of its body.
#define LENGTH R13   // The length of the same.
#define TEMP R8

#define SLOTS (Encoder_slotTable+slotTable_slots)(ENCODER)
#define KEYS (Encoder_slotTable+slotTable_keys)(ENCODER)
#define GENERATION (Encoder_slotTable+slotTable_generation)(ENCODER)
#define NEXT_CODE (Encoder_slotTable+slotTable_nextCode)(ENCODER)
#define SHAPE (encoderSlot_signature+signature_layout+layout_shape)(SLOT)
#define TAG (encoderSlot_signature+signature_layout+layout_tag)(SLOT)
#define VALUE_START (encoderSlot_value+extent_start)(SLOT)
#define VALUE_END (encoderSlot_value+extent_end)(SLOT)
#define SLOT_SHIFT 5 // The size of an encoderSlot.

// FIND_DIFFERENCES sets bit i of result if byte i of Y0 and Y1 differs from the one at base+offset+i.
#define FIND_DIFFERENCES(base, offset, result) \
	VPCMPEQB  (base)(offset*1), Y0, Y2   \
	VPCMPEQB  32(base)(offset*1), Y1, Y3 \
	JOIN_MASKS(result)                   \
	NOTQ      result

// JOIN_MASKS packs the results of two comparisons, in Y2 and Y3.
#define JOIN_MASKS(result) \
	VPMOVMSKB Y2, result \
	VPMOVMSKB Y3, TEMP   \
	SHLQ      $32, TEMP  \
	ORQ       TEMP, result

#define LOAD_BYTES(base, offset) \
	VMOVDQU (base)(offset*1), Y0 \
	VMOVDQU 32(base)(offset*1), Y1

#define LIMIT_TO(limit, value) \
	CMPL    value, limit \
	CMOVLHI limit, value

// MIX_WORDS is mixWords. It leaves the result in first.
#define MIX_WORDS(first, second) \
	IMULQ multipliers<>+0(SB), first \
	ROLQ  $29, first                 \
	XORQ  second, first              \
	IMULQ multipliers<>+8(SB), first

// APPEND_UVARINT destroys value.
#define APPEND_UVARINT(value, again, last) \
again:                     \
	CMPQ value, $0x80      \
	JCS  last              \
	MOVB value, (OUTPUT)   \
	ORB  $0x80, (OUTPUT)   \
	INCQ OUTPUT            \
	SHRQ $7, value         \
	JMP  again             \
last:                      \
	MOVB value, (OUTPUT)   \
	INCQ OUTPUT

// APPEND_AFFIX appends count and sets flag if count is at least minAffixBytes, and otherwise sets count to zero.
#define APPEND_AFFIX(count, flag) \
	MOVB count, (OUTPUT)                \
	MOVL $(const_minAffixBytes-1), TEMP \
	CMPL TEMP, count                    \
	SBBQ TEMP, TEMP                     \
	SUBQ TEMP, OUTPUT                   \
	ANDL TEMP, count                    \
	ANDL $flag, TEMP                    \
	ORL  TEMP, FLAGS

// CONVERT_DIGITS sets digits to the values of the characters in text, and matches to which of them are hexadecimal digits.
#define CONVERT_DIGITS(text, digits, matches) \
	VPAND    Y11, text, digits    \
	VPCMPEQB Y11, digits, digits  \
	VPAND    Y12, digits, digits  \
	VPADDB   text, digits, digits \
	VPAND    Y13, digits, digits  \
	VPSHUFB  digits, Y14, matches \
	VPCMPEQB text, matches, matches

DATA multipliers<>+0(SB)/8, $const_firstMultiplier
DATA multipliers<>+8(SB)/8, $const_secondMultiplier
GLOBL multipliers<>(SB), RODATA|NOPTR, $16

DATA digits<>+0(SB)/8, $"01234567"
DATA digits<>+8(SB)/8, $"89abcdef"
DATA digits<>+16(SB)/4, $0x40404040 // The bit of a letter.
DATA digits<>+20(SB)/4, $0x09090909 // What a letter adds to its lower bits.
DATA digits<>+24(SB)/4, $0x0f0f0f0f
DATA digits<>+28(SB)/4, $0x10011001 // The weights of two digits in a byte.
GLOBL digits<>(SB), RODATA|NOPTR, $32

// func encodeShortFieldsAVX2(e *Encoder, start, end uint32) uint32
TEXT ·encodeShortFieldsAVX2(SB), NOSPLIT, $32-20
	MOVQ e+0(FP), ENCODER
	MOVL start+8(FP), START
	MOVQ Encoder_data(ENCODER), INPUT
	MOVQ Encoder_output(ENCODER), OUTPUT
	MOVQ (Encoder_output+16)(ENCODER), AX
	LEAQ -const_maxShortOutputBytes(OUTPUT)(AX*1), AX
	MOVQ AX, outputLimit-8(SP)
	ADDQ (Encoder_output+8)(ENCODER), OUTPUT
	MOVL Encoder_previous(ENCODER), PREVIOUS
	SHLQ $SLOT_SHIFT, PREVIOUS
	ADDQ SLOTS, PREVIOUS
	MOVL Encoder_runLength(ENCODER), FLAGS

	VBROADCASTI128 digits<>+0(SB), Y14
	VPBROADCASTD   digits<>+16(SB), Y11
	VPBROADCASTD   digits<>+20(SB), Y12
	VPBROADCASTD   digits<>+24(SB), Y13
	VPBROADCASTD   digits<>+28(SB), Y10

nextField:
	CMPL START, end+12(FP)
	JCC  stop
	CMPQ OUTPUT, outputLimit-8(SP)
	JHI  stop

	// Compare the field with the last one of the predicted slot.
	MOVL   encoderSlot_next(PREVIOUS), SLOT
	SHLQ   $SLOT_SHIFT, SLOT
	ADDQ   SLOTS, SLOT
	LOAD_BYTES(INPUT, START)
	MOVL   encoderSlot_fieldStart(SLOT), AX
	FIND_DIFFERENCES(INPUT, AX, DX)
	TZCNTQ DX, DX
	MOVL   VALUE_END, LENGTH
	SUBL   AX, LENGTH
	JEQ    parse
	LEAL   (START)(LENGTH*1), CX
	CMPL   CX, end+12(FP)
	JHI    parse
	CMPL   DX, LENGTH
	JCS    changed

repeated:
	MOVL CX, START
	MOVQ SLOT, PREVIOUS
	INCL FLAGS
	CMPL FLAGS, $const_maxRunLength
	JLS  nextField
	MOVB $const_maxRunLength, (OUTPUT)
	INCQ OUTPUT
	XORL FLAGS, FLAGS
	JMP  nextField

changed:
	CMPL DX, $64
	JEQ  longField

compareHeader:
	MOVL VALUE_START, VALUE
	SUBL AX, VALUE
	SUBL VALUE, DX
	JCS  parse
	CMPB SHAPE, $const_shapeRaw
	JEQ  parse
	SUBL VALUE, LENGTH
	CMPL LENGTH, $const_maxShortValueBytes
	JHI  stop
	ADDL START, VALUE
	MOVL START, encoderSlot_fieldStart(SLOT)
	MOVL CX, START
	MOVQ OUTPUT, OPERATION
	INCQ OUTPUT
	MOVQ SLOT, PREVIOUS
	JMP  value

longField:
	CMPL   LENGTH, $128
	JHI    stop
	LEAQ   64(INPUT), VALUE
	LOAD_BYTES(VALUE, START)
	FIND_DIFFERENCES(VALUE, AX, DX)
	TZCNTQ DX, DX
	ADDL   $64, DX
	CMPL   DX, LENGTH
	JCC    repeated
	JMP    compareHeader

parse:
	// Set AX to the signature, VALUE to the value's offset and LENGTH to the field's end. Set CX and DX to the words of hashSlot.
	MOVL    (INPUT)(START*1), AX
	MOVBLZX 1(INPUT)(START*1), LENGTH
	LEAL    2(START)(LENGTH*1), LENGTH
	MOVL    AX, CX
	ANDL    $0xff8087, CX
	CMPL    CX, $(const_tagKey<<16|const_wireDelimited)
	JNE     parseOther

	// This is parseShortAttribute.
	MOVBLZX 3(INPUT)(START*1), OPERATION
	CMPL    OPERATION, $64
	JHI     stop
	CMPL    LENGTH, end+12(FP)
	JHI     stop
	LEAL    7(START)(OPERATION*1), VALUE
	MOVL    LENGTH, CX
	SUBL    VALUE, CX                        // The bytes of the AnyValue after its first.
	JLS     stop
	MOVL    -3(INPUT)(VALUE*1), DX
	LEAL    1(CX), TEMP
	SHLL    $8, TEMP
	ORL     $const_tagValue, TEMP
	CMPW    DX, TEMP
	JNE     stop
	MOVBLZX AX, AX
	SHLL    $8, AX
	MOVL    DX, TEMP
	ANDL    $0xff0000, TEMP
	LEAL    const_shapeRawAttribute(AX)(TEMP*1), AX
	RORXL   $8, OPERATION, TEMP
	ORL     TEMP, AX
	ANDL    $(0xff000000|const_wireTypeMask<<16), DX
	SHLL    $24, CX
	ADDL    $(0xff000000|const_wireDelimited<<16), CX
	XORL    CX, DX
	CMPL    DX, $1                           // The carry says that the AnyValue's field is delimited.
	SBBL    DX, DX
	SUBL    DX, AX
	SUBL    DX, VALUE
	MOVQ    4(INPUT)(START*1), CX
	LEAL    (START)(OPERATION*1), DX
	MOVQ    -4(INPUT)(DX*1), DX
	CMPL    OPERATION, $8
	JCC     findSlot
	LEAL    (OPERATION*8), TEMP
	BZHIQ   TEMP, CX, CX
	XORL    DX, DX
	JMP     findSlot

parseOther:
	LEAL    1(START), VALUE
	XORL    OPERATION, OPERATION
	XORL    DX, DX
	MOVL    AX, CX
	ANDL    $0x8087, CX                      // The wire type, and whether the tag or the next varint has a second byte.
	MOVBLZX AX, AX
	SHLL    $8, AX
	CMPL    CX, $const_wireDelimited
	JEQ     parseDelimited
	LEAL    2(START), LENGTH
	CMPL    CX, $const_wireVarint
	JEQ     checkEnd
	CMPB    CX, $const_wireFixed64
	JNE     stop
	LEAL    9(START), LENGTH
	ORL     $const_shapeTime, AX
	JMP     checkEnd

parseDelimited:
	CMPL AX, $(const_tagEvent<<8)
	JEQ  stop
	CMPL AX, $(const_tagLink<<8)
	JEQ  stop
	ORL  $const_shapeDelimited, AX
	INCL VALUE

checkEnd:
	XORL CX, CX
	CMPL LENGTH, end+12(FP)
	JHI  stop

findSlot:
	SUBL  VALUE, LENGTH
	CMPL  LENGTH, $const_maxShortValueBytes
	JHI   stop
	ADDQ  AX, CX
	MIX_WORDS(DX, CX)
	SHRQ  $(64-const_slotBucketBits), DX
	LEAL  4(START), CX
	LOAD_BYTES(INPUT, CX)
	JMP   checkBucket

nextBucket:
	INCL DX
	ANDL $(1<<const_slotBucketBits-1), DX

checkBucket:
	MOVWLZX (Encoder_slotTable+slotTable_buckets)(ENCODER)(DX*2), SLOT
	MOVL    SLOT, index-12(SP)
	SHLQ    $SLOT_SHIFT, SLOT
	JEQ     stop
	ADDQ    SLOTS, SLOT
	CMPL    AX, encoderSlot_signature(SLOT)
	JNE     nextBucket
	MOVL    encoderSlot_keyStart(SLOT), CX
	MOVQ    KEYS, TEMP
	FIND_DIFFERENCES(TEMP, CX, CX)
	BZHIQ   OPERATION, CX, CX
	JNE     nextBucket

	// This is selectSlot.
	MOVL    index-12(SP), DX
	CMPL    DX, encoderSlot_next(PREVIOUS)
	JNE     unpredicted
	MOVQ    OUTPUT, OPERATION
	INCQ    OUTPUT
	JMP     selected

unpredicted:
	MOVL    GENERATION, AX
	CMPL    AX, encoderSlot_generation(SLOT)
	JNE     activate
	MOVQ    OUTPUT, OPERATION
	INCQ    OUTPUT
	MOVWLZX encoderSlot_code(SLOT), AX
	APPEND_UVARINT(AX, codeAgain, codeLast)
	JMP     linkSlot

activate:
	MOVWLZX encoderSlot_definitionBytes(SLOT), CX
	CMPL    CX, $64
	JHI     stop
	MOVL    AX, encoderSlot_generation(SLOT)
	ADDL    encoderSlot_keyStart(SLOT), OPERATION
	MOVQ    KEYS, TEMP
	LOAD_BYTES(TEMP, OPERATION)
	VMOVDQU Y0, 1(OUTPUT)
	VMOVDQU Y1, 33(OUTPUT)
	MOVQ    OUTPUT, OPERATION
	LEAQ    1(OUTPUT)(CX*1), OUTPUT
	MOVL    NEXT_CODE, AX
	MOVW    AX, encoderSlot_code(SLOT)
	INCL    AX
	MOVL    AX, NEXT_CODE
	MOVL    $0, encoderSlot_next(SLOT)
	MOVL    $const_PaddingBytes, VALUE_START
	MOVL    $const_PaddingBytes, VALUE_END

linkSlot:
	MOVL DX, encoderSlot_next(PREVIOUS)
	ORL  $const_opHasSlot, FLAGS

selected:
	MOVQ   SLOT, PREVIOUS
	MOVL   START, encoderSlot_fieldStart(SLOT)
	LEAL   (VALUE)(LENGTH*1), START
	LOAD_BYTES(INPUT, VALUE)
	MOVL   VALUE_START, AX
	FIND_DIFFERENCES(INPUT, AX, DX)
	TZCNTQ DX, DX
	MOVL   VALUE_END, CX
	SUBL   AX, CX
	LIMIT_TO(CX, DX)
	LIMIT_TO(LENGTH, DX)
	XORL   DX, CX
	MOVL   LENGTH, AX
	XORL   DX, AX
	ORL    AX, CX
	JNE    value
	MOVL   VALUE, VALUE_START
	MOVL   START, VALUE_END
	JMP    finishOperation

value:
	// This is encodeValue. DX is prefixBytes, and CX becomes baseBytes.
	MOVL    VALUE_END, CX
	MOVL    CX, lastEnd-16(SP)
	SUBL    VALUE_START, CX
	MOVL    VALUE, VALUE_START
	MOVL    START, VALUE_END
	MOVBLZX SHAPE, AX
	CMPL    AX, $const_shapeTime
	JEQ     time
	MOVL    $(1<<const_shapeDelimited|1<<const_shapeDelimitedAttribute), TEMP
	BTL     AX, TEMP
	JCC     wholeBody
	CMPL    LENGTH, $const_minBaseBytes
	JCS     wholeBody
	CMPB    TAG, $const_tagSpanID
	JEQ     wholeBody
	MOVL    CX, lastLength-20(SP)
	SUBL    LENGTH, CX
	MOVL    CX, lengthDifference-24(SP)

	// This is findBase. SLOT becomes the address of the bucket.
	MOVQ  (INPUT)(VALUE*1), SLOT
	CMPL  LENGTH, $8
	JCS   shortHead
	MOVL  $const_headBytes, AX
	LIMIT_TO(LENGTH, AX)
	ADDL  VALUE, AX
	MOVQ  -8(INPUT)(AX*1), AX
	JMP   hashHead

shortHead:
	LEAL  (LENGTH*8), AX
	BZHIQ AX, SLOT, SLOT
	XORL  AX, AX

hashHead:
	MIX_WORDS(SLOT, AX)
	SHRQ    $(64-const_baseBucketBits), SLOT
	LEAQ    Encoder_bases(ENCODER)(SLOT*8), SLOT
	LOAD_BYTES(INPUT, VALUE)
	MOVL    numberedValue_start(SLOT), AX
	FIND_DIFFERENCES(INPUT, AX, AX)
	TZCNTQ  AX, AX
	MOVWLZX numberedValue_length(SLOT), CX
	LIMIT_TO(CX, AX)
	LIMIT_TO(LENGTH, AX)
	LEAL    1(DX), TEMP
	CMPL    AX, TEMP
	JLS     numberValue
	CMPL    AX, $const_minAffixBytes
	JCS     numberValue
	MOVL    AX, DX
	ORL     $const_opHasBase, FLAGS
	MOVWLZX numberedValue_number(SLOT), AX
	NOTL    AX
	ADDL    Encoder_valueCount(ENCODER), AX
	APPEND_UVARINT(AX, distanceAgain, distanceLast)
	SUBL    LENGTH, CX
	MOVL    CX, lengthDifference-24(SP)
	MOVL    LENGTH, AX
	XORL    DX, AX
	ORL     AX, CX
	JEQ     finishOperation

numberValue:
	MOVL   Encoder_valueCount(ENCODER), AX
	MOVL   VALUE, numberedValue_start(SLOT)
	MOVW   LENGTH, numberedValue_length(SLOT)
	MOVW   AX, numberedValue_number(SLOT)
	INCL   AX
	MOVL   AX, Encoder_valueCount(ENCODER)
	MOVQ   PREVIOUS, SLOT
	APPEND_AFFIX(DX, const_opHasPrefix)
	ADDL   DX, VALUE
	SUBL   DX, LENGTH
	LEAQ   -64(INPUT), CX
	LOAD_BYTES(CX, START)
	MOVL   lastEnd-16(SP), AX
	FIND_DIFFERENCES(CX, AX, DX)
	LZCNTQ DX, DX
	LIMIT_TO(LENGTH, DX)
	LIMIT_TO(lastLength-20(SP), DX)
	APPEND_AFFIX(DX, const_opHasSuffix)
	MOVL   lengthDifference-24(SP), CX
	SUBL   DX, LENGTH
	JEQ    finishOperation
	JMP    body

wholeBody:
	SUBL LENGTH, CX

body:
	// CX is zero if the value is as long as its base.
	LOAD_BYTES(INPUT, VALUE)
	CMPL LENGTH, $const_minPackedBytes
	JCS  rawBody
	CMPB SHAPE, $const_shapeDelimited
	JEQ  rawBody

	// This is appendPacked. DX marks the separators.
	CONVERT_DIGITS(Y0, Y4, Y2)
	CONVERT_DIGITS(Y1, Y5, Y3)
	JOIN_MASKS(DX)
	NOTQ         DX
	BZHIQ        LENGTH, DX, DX
	TZCNTQ       DX, AX
	ANDL         $63, AX
	ADDL         VALUE, AX
	VPBROADCASTB (INPUT)(AX*1), Y6
	VPCMPEQB     Y6, Y0, Y2
	VPCMPEQB     Y6, Y1, Y3
	JOIN_MASKS(AX)
	ANDNQ        DX, AX, AX
	JNE          rawBody
	VPMADDUBSW   Y10, Y4, Y4
	VPMADDUBSW   Y10, Y5, Y5
	VPACKUSWB    Y5, Y4, Y4
	VPERMQ       $0xd8, Y4, Y4
	VMOVDQU      Y4, 1(OUTPUT)
	CMPQ         DX, $1
	SBBQ         CX, CX
	NOTQ         CX                       // All ones if there is a separator.
	LEAL         (LENGTH*2), AX
	SUBL         CX, AX
	MOVB         AX, (OUTPUT)
	RORXL        $1, LENGTH, AX
	MOVBLZX      AX, AX
	LEAQ         1(OUTPUT)(AX*1), OUTPUT
	ANDB         $0x0f, (OUTPUT)          // The byte of an odd last digit.
	MOVL         LENGTH, AX
	ANDL         $1, AX
	ADDQ         AX, OUTPUT
	VPEXTRB      $0, X6, (OUTPUT)
	MOVQ         DX, 1(OUTPUT)
	LEAL         15(LENGTH), AX
	SHRL         $3, AX
	ANDL         CX, AX
	ADDQ         AX, OUTPUT
	ORL          $const_bodyPacked, FLAGS
	JMP          finishOperation

rawBody:
	MOVB    LENGTH, (OUTPUT)
	NEGL    CX
	SBBQ    CX, CX                        // All ones if the length is an operand.
	SUBQ    CX, OUTPUT
	ANDL    $(const_bodyRaw-const_bodySameLength), CX
	LEAL    const_bodySameLength(FLAGS)(CX*1), FLAGS
	VMOVDQU Y0, (OUTPUT)
	VMOVDQU Y1, 32(OUTPUT)
	ADDQ    LENGTH, OUTPUT

finishOperation:
	MOVB FLAGS, (OPERATION)
	XORL FLAGS, FLAGS
	JMP  nextField

time:
	ORL    $const_bodySameLength, FLAGS
	MOVQ   (INPUT)(VALUE*1), AX
	MOVQ   AX, DX
	SUBQ   Encoder_lastTime(ENCODER), DX
	MOVQ   AX, Encoder_lastTime(ENCODER)
	LEAQ   (DX)(DX*1), AX
	SARQ   $63, DX
	XORQ   DX, AX
	CMPQ   AX, $(1<<28)
	JCC    longTime

	// Up to four bytes, of which DX counts those before the last.
	MOVL   AX, CX
	ORL    $1, CX
	LZCNTL CX, CX
	XORL   $31, CX
	IMUL3L $37, CX, DX                    // Divides by 7.
	SHRL   $8, DX
	MOVL   AX, CX
	ANDL   $0x0fffc000, CX
	LEAL   (CX)(CX*2), CX
	ADDL   CX, AX
	MOVL   AX, CX
	ANDL   $0x3f803f80, CX
	ADDL   CX, AX
	LEAL   (DX*8), CX
	MOVL   $0x80808080, TEMP
	BZHIL  CX, TEMP, TEMP
	ORL    TEMP, AX
	MOVL   AX, (OUTPUT)
	LEAQ   1(OUTPUT)(DX*1), OUTPUT
	JMP    finishOperation

longTime:
	APPEND_UVARINT(AX, timeAgain, timeLast)
	JMP finishOperation

stop:
	MOVL FLAGS, Encoder_runLength(ENCODER)
	SUBQ SLOTS, PREVIOUS
	SHRQ $SLOT_SHIFT, PREVIOUS
	MOVL PREVIOUS, Encoder_previous(ENCODER)
	SUBQ Encoder_output(ENCODER), OUTPUT
	MOVQ OUTPUT, (Encoder_output+8)(ENCODER)
	MOVL START, ret+16(FP)
	VZEROUPPER
	RET
