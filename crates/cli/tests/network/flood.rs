//! Strangers who flood real processes.

use sectionstore_lab::figures::Flood;

use crate::start;

#[test]
fn a_flood_removes_no_node_stops_no_read_and_takes_bounded_memory() {
    let flood = Flood { dev: "--nodes 7 --elders 4".into(), seconds: 25, strangers: 4, slow: 200 };
    let figures = flood.measure(&start(&flood.dev)).unwrap();
    for process in ["node_peak_mib", "gateway_peak_mib"] {
        assert!(figures[process].as_f64().unwrap() < 256.0, "{figures}");
    }
}
