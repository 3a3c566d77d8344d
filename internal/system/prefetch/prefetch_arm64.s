#include "textflag.h"

// func loadBytes(data []byte)
TEXT ·loadBytes(SB), NOSPLIT, $0-24
	MOVD data_base+0(FP), R0
	MOVD data_len+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

// func loadBuckets(table unsafe.Pointer, length, bucketBytes int, hashes unsafe.Pointer, hashCount int)
TEXT ·loadBuckets(SB), NOSPLIT, $0-40
	MOVD table+0(FP), R0
	MOVD length+8(FP), R1
	MOVD bucketBytes+16(FP), R2
	MOVD hashes+24(FP), R3
	MOVD hashCount+32(FP), R4

loop:
	MOVWU.P 4(R3), R5
	MUL     R1, R5
	LSR     $32, R5
	MUL     R2, R5
	ADD     R0, R5
	PRFM    (R5), PLDL1KEEP
	SUB     $1, R4
	CBNZ    R4, loop
	RET
