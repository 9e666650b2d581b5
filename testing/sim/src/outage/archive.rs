//! The size of the network of which a run on the bench is one section.

use super::bench::Settings;

/// The machines that are on by day.
pub const NODES: f64 = 25_000.0;

/// The defaults are the project's target.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Archive {
    /// The records, in TB.
    #[arg(long, default_value_t = Self::TARGET.tb)]
    pub tb: u32,
    /// The sections that the 25,000 nodes form.
    #[arg(long, default_value_t = Self::TARGET.sections, value_parser = clap::value_parser!(u32).range(256..=1024))]
    pub sections: u32,
    /// The capacity of each node at home, in GB.
    #[arg(long, default_value_t = Self::TARGET.disk_gb)]
    pub disk_gb: u32,
    /// The same abroad.
    #[arg(long, default_value_t = Self::TARGET.disk_gb_abroad)]
    pub disk_gb_abroad: u32,
    /// The percent of the nodes that are abroad. With 0, there are no copies abroad.
    #[arg(long, default_value_t = Self::TARGET.abroad, value_parser = clap::value_parser!(u8).range(..=100))]
    pub abroad: u8,
}

impl Archive {
    /// The project's target.
    pub const TARGET: Self =
        Self { tb: 250, sections: 256, disk_gb: 300, disk_gb_abroad: 500, abroad: 45 };

    /// The nodes of an average section.
    pub fn nodes(&self) -> f64 {
        NODES / f64::from(self.sections)
    }

    /// A section's chunks.
    pub fn chunks(&self, settings: Settings) -> usize {
        let bytes = f64::from(self.tb) * 1e12 / f64::from(self.sections);
        (bytes / settings.weight() as f64).round() as usize
    }
}

/// As options on the command line.
impl std::fmt::Display for Archive {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { tb, sections, disk_gb, disk_gb_abroad, abroad } = self;
        write!(f, "--tb {tb} --sections {sections} --disk-gb {disk_gb} ")?;
        write!(f, "--disk-gb-abroad {disk_gb_abroad} --abroad {abroad}")
    }
}
