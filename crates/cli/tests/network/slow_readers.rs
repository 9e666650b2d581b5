//! Thousands of slow downloads from real processes.

use sectionstore_lab::figures::SlowReaders;

use crate::start;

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
    let figures = slow.measure(&start(&slow.dev)).unwrap();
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
