//! A node's live leads for each bit of its prefix.
#![allow(unused, missing_docs)]
use super::Lead;
use crate::contact::Book;
use crate::history::Section;
use crate::io::{CallId, CallResult, Context};
use crate::{Address, Time};

pub struct Routes {}

impl Routes {
    pub fn new(saved: Vec<Lead>, rng: fastrand::Rng) -> Self {
        Self {}
    }
    pub fn handle_section(&mut self, cx: &mut Context, before: Option<&Section>) {}
    pub fn leads(&self, section: &Section, book: &Book, target: &Address) -> Vec<Lead> {
        Vec::new()
    }
    pub fn awaits(&self, id: CallId) -> bool {
        false
    }
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {}
    pub fn handle_timeout(&mut self, cx: &mut Context) {}
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }
}
