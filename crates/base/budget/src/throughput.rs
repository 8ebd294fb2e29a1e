//! How quickly a list of work gets done while there is enough of it. No IO and no clock.

use std::time::Duration;

const SAMPLES: usize = 8;

/// Goes by the last few samples without the longest, since one stall says nothing about what follows.
#[derive(Default)]
pub struct Throughput([(u32, Duration); SAMPLES]);

impl Throughput {
    pub fn note(&mut self, work: u32, took: Duration) {
        self.0.rotate_right(1);
        self.0[0] = (work, took);
    }

    /// Zero until something is known.
    pub fn time_for(&self, work: f64) -> Duration {
        let mut samples = self.0;
        samples.sort_unstable_by_key(|(_, took)| *took);
        let usual = &samples[..SAMPLES - 1];
        let done = usual.iter().map(|(work, _)| f64::from(*work)).sum::<f64>();
        usual.iter().map(|(_, took)| *took).sum::<Duration>().mul_f64(work / done.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_does_not_count_and_a_second_does() {
        let (mut throughput, ms) = (Throughput::default(), Duration::from_millis);
        assert_eq!(throughput.time_for(1000.0), Duration::ZERO);
        (0..SAMPLES).for_each(|_| throughput.note(10, ms(10)));
        let after_stall = |()| {
            throughput.note(10, ms(710));
            throughput.time_for(70.0)
        };
        assert_eq!([(), ()].map(after_stall), [ms(70), ms(770)]);
    }
}
