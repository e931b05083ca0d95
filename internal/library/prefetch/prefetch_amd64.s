#include "textflag.h"

TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVQ       pointer+0(FP), AX
	PREFETCHT0 (AX)
	RET

TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ pointer+0(FP), AX
	MOVQ byteCount+8(FP), CX
	ADDQ AX, CX
	JMP  test

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX

test:
	CMPQ AX, CX
	JB   next
	RET
