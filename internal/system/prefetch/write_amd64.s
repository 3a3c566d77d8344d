#include "textflag.h"

// func LoadForWrite(region []byte)
TEXT ·LoadForWrite(SB), NOSPLIT, $0-24
	MOVQ region_base+0(FP), AX
	MOVQ region_len+8(FP), CX

loop:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks.
	ADDQ $64, AX
	SUBQ $64, CX
	JGT  loop
	RET
