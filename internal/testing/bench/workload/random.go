package workload

import (
	"math"
	"math/rand/v2"
)

// hashStream is a SplitMix64 sequence. Its seed alone reproduces it, and it
// needs no allocation, so every key and record has its own.
type hashStream uint64

func (s *hashStream) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	return mixBits(uint64(*s))
}

// mixBits is a bijection that scatters neighbouring values.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (s *hashStream) appendHex(buffer []byte, digitCount int) []byte {
	var bits uint64
	for i := range digitCount {
		if i%16 == 0 {
			bits = s.next()
		}
		buffer = append(buffer, "0123456789abcdef"[bits&15])
		bits >>= 4
	}
	return buffer
}

// sampleZipf returns a rank below rankCount with probability proportional to
// (rank+1)^-skew. It uses rejection-inversion, which needs no table per bucket;
// rand.Zipf supports only exponents above 1.
func sampleZipf(random *rand.Rand, rankCount uint64, skew float64) uint64 {
	if skew == 0 || rankCount == 1 {
		return random.Uint64N(rankCount)
	}
	integrate, invert := math.Log, math.Exp
	if exponent := 1 - skew; exponent != 0 {
		integrate = func(x float64) float64 { return math.Exp(exponent*math.Log(x)) / exponent }
		invert = func(area float64) float64 { return math.Exp(math.Log(area*exponent) / exponent) }
	}
	lowest, highest := integrate(1.5)-1, integrate(float64(rankCount)+0.5)
	for {
		area := lowest + random.Float64()*(highest-lowest)
		rank := min(max(math.Round(invert(area)), 1), float64(rankCount))
		if area >= integrate(rank+0.5)-math.Exp(-skew*math.Log(rank)) {
			return uint64(rank) - 1
		}
	}
}
