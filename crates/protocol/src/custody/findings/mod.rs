//! What an elder finds out for itself about chunks. It reports each as a *finding*.
//!
//! | part | finds that | which lets the section |
//! |---|---|---|
//! | `refusers` | an adult answers but will not store | demote it |
//! | `strays` | each half has its own chunks | split |
//! | `vacancies` | the adults around a vacancy lack nothing | close it |

mod refusers;
mod strays;
mod vacancies;

pub use refusers::Refusers;
pub use strays::Strays;
pub use vacancies::Vacancies;
