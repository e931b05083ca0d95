//go:build ignore

// Histograms reduces a file of `quorate bench --record` to lines that timeline.py merges over the generators:
//
//	latency SECOND HOME_PARTITION CLASS BUCKET:COUNT...   by the intended time; a bucket b holds up to 1.02^b ms
//	receipts SECOND COUNT                                 by the time of the answer
//	gap PARTITION START END                               no receipt for 100 ms or more, in ms
//	move PARTITION START END                              the last answer of one node and the first of another
//
// CLASS is single, cross, read or error. Times are relative to the start of the trial.
package main

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"log"
	"math"
	"os"
	"time"
)

type record struct {
	Trials []struct {
		StartTime     time.Time
		LeaderChanges []struct {
			Partition          int
			StartTime, EndTime time.Time
		}
		AnswerDeltas, Latencies         []int32
		HomePartitions, ProviderOffsets []int16
		HasReceipts                     []bool
	}
}

type histogramKey struct {
	second, partition int
	class             string
}

func main() {
	var decoded record
	content, err := gzip.NewReader(bufio.NewReader(os.Stdin))
	if err == nil {
		err = gob.NewDecoder(content).Decode(&decoded)
	}
	if err != nil || len(decoded.Trials) != 1 {
		log.Fatalf("read a record of one trial: %v", err)
	}
	output, trial := bufio.NewWriter(os.Stdout), decoded.Trials[0]
	defer output.Flush()
	histograms, receiptCounts, lastReceipts := map[histogramKey]map[int]int{}, map[int]int{}, map[int]float64{}
	var answerUnits int32
	for index, delta := range trial.AnswerDeltas {
		answerUnits += delta
		answerTime, latency := float64(answerUnits)/10, float64(trial.Latencies[index])/10
		key := histogramKey{int(math.Floor((answerTime - latency) / 1000)), int(trial.HomePartitions[index]), "single"}
		switch offset := trial.ProviderOffsets[index]; {
		case offset < 0:
			key.class = "read"
		case !trial.HasReceipts[index]:
			key.class = "error"
		case offset > 0:
			key.class = "cross"
		}
		if histograms[key] == nil {
			histograms[key] = map[int]int{}
		}
		histograms[key][int(math.Ceil(math.Log(max(latency, 1))/math.Log(1.02)))]++
		if key.class == "single" || key.class == "cross" {
			receiptCounts[int(math.Floor(answerTime/1000))]++
			last, isKnown := lastReceipts[key.partition]
			if isKnown && answerTime-last >= 100 {
				fmt.Fprintf(output, "gap %d %.0f %.0f\n", key.partition, last, answerTime)
			}
			if !isKnown || answerTime > last {
				lastReceipts[key.partition] = answerTime
			}
		}
	}
	for second := -100; second < 2000; second++ {
		if receiptCounts[second] > 0 {
			fmt.Fprintln(output, "receipts", second, receiptCounts[second])
		}
	}
	for key, counts := range histograms {
		fmt.Fprint(output, "latency ", key.second, key.partition, " ", key.class)
		for bucket := range 700 {
			if counts[bucket] > 0 {
				fmt.Fprintf(output, " %d:%d", bucket, counts[bucket])
			}
		}
		fmt.Fprintln(output)
	}
	for _, change := range trial.LeaderChanges {
		fmt.Fprintln(output, "move", change.Partition, change.StartTime.Sub(trial.StartTime).Milliseconds(), change.EndTime.Sub(trial.StartTime).Milliseconds())
	}
}
