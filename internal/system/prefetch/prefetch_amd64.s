#include "textflag.h"

// func loadBytes(data []byte)
TEXT ·loadBytes(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), AX
	MOVQ data_len+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        loop
	RET

// func loadBuckets(table unsafe.Pointer, length, bucketBytes int, hashes unsafe.Pointer, hashCount int)
TEXT ·loadBuckets(SB), NOSPLIT, $0-40
	MOVQ table+0(FP), DI
	MOVQ length+8(FP), BX
	MOVQ bucketBytes+16(FP), DX
	MOVQ hashes+24(FP), SI
	MOVQ hashCount+32(FP), CX

loop:
	MOVL       (SI), AX
	IMULQ      BX, AX
	SHRQ       $32, AX
	IMULQ      DX, AX
	PREFETCHT0 (DI)(AX*1)
	ADDQ       $4, SI
	DECQ       CX
	JNE        loop
	RET
