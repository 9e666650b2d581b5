//! Thousands of slow downloads from real processes.

use std::sync::{Mutex, PoisonError};

use sectionstore_lab::figures::SlowReaders;
use serde_json::{Value, json};

use crate::start;

/// One test at a time, however many threads there are. Readers at their full speed fill the machine,
/// and the other test's gateway would then rightly refuse some of its own.
fn measure_alone(slow: &SlowReaders) -> Value {
    static MACHINE: Mutex<()> = Mutex::new(());
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let network = start(&slow.dev);
    slow.measure(&network).unwrap()
}

/// They read at a tenth of the speed that `lab slow-readers` measures, which takes the same memory
/// and leaves a small machine enough time.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn five_thousand_slow_readers_get_nobody_refused_and_fit_in_the_buffers() {
    let slow = SlowReaders {
        dev: "--nodes 7 --elders 4 --cache-mib 0".into(),
        readers: 5000,
        kbit_per_s: 90,
        packet_bytes: 1460,
        records: 4,
        record_mib: 32,
        seconds: 60,
    };
    let figures = measure_alone(&slow);
    println!("{figures}");
    let figure = |at| figures.pointer(at).unwrap().as_f64().unwrap();
    assert_eq!(
        ["/slow_failed", "/popular/failed", "/other/failed"].map(figure),
        [0.0; 3],
        "{figures}"
    );
    // No speed is demanded, but a reader that gets nothing has not been served.
    assert!(figure("/slow_least_kbit_per_s") > 0.0, "{figures}");
    assert!(figure("/gateway_peak_mib") < 1024.0, "{figures}");
    // The kernel's buffers come on top. Even with those it stays within what docs/http.md allows.
    let bound_mib = 1024 + 16 * std::thread::available_parallelism().unwrap().get();
    assert!(
        figure("/gateway_peak_mib") + figure("/kernel_peak_mib") < bound_mib as f64,
        "{figures}"
    );
}

/// At their full speed, a small machine is past its capacity and may refuse them. The rest holds on any.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn five_thousand_readers_at_their_full_speed_get_no_wrong_answer_and_fit_in_memory() {
    let slow = SlowReaders {
        dev: "--nodes 7 --elders 4 --cache-mib 0".into(),
        readers: 5000,
        kbit_per_s: 900,
        packet_bytes: 1460,
        records: 4,
        record_mib: 32,
        seconds: 30,
    };
    let figures = measure_alone(&slow);
    println!("{figures}");
    assert!(is_sound(&figures, slow.readers), "{figures}");
    for (figure, doctored) in [("slow_wrong", 1), ("gateway_peak_mib", 1 << 16)] {
        let mut figures = figures.clone();
        figures[figure] = json!(doctored);
        assert!(!is_sound(&figures, slow.readers), "{figure} is not judged");
    }
}

/// The bound is the sum of those in docs/http.md: responses, connections and freed memory.
fn is_sound(figures: &Value, readers: u32) -> bool {
    let threads = std::thread::available_parallelism().unwrap().get() as u32;
    let bound_mib = 1024 + readers * 128 / 1024 + 16 * threads;
    figures["slow_wrong"] == 0 && figures["gateway_peak_mib"].as_f64().unwrap() < bound_mib.into()
}
