//! A client of the C library, made safe to hold. All of the extension's unsafe calls are here.

use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;
use std::slice;

use godot::prelude::*;
use quayside_c::*;

use crate::arguments::AdmissionTexts;

pub struct Session {
    handle: Box<Handle>,
    /// Points into the handle's buffers. Only `quayside_frame` changes those, and only `next_frame` calls it.
    frame: Option<Frame>,
    pub renews: bool,
}

impl Session {
    /// None if the admission is not sound.
    pub fn connect(admission: &AdmissionTexts, queues: bool, renews: bool) -> Option<Session> {
        let connect = if queues { quayside_queue } else { quayside_connect };
        let handle = unsafe { connect(Some(&admission.pointers()), renews) }?;
        Some(Session { handle, frame: None, renews })
    }

    /// For the library's safe calls that give nothing back.
    pub fn handle(&mut self) -> Option<&mut Handle> {
        Some(&mut self.handle)
    }

    /// `call` must be one of the library's, which all write their result before they return `Ok`.
    fn read<T>(
        &mut self,
        call: impl FnOnce(Option<&mut Handle>, Option<&mut MaybeUninit<T>>) -> Status,
    ) -> Option<T> {
        let mut result = MaybeUninit::uninit();
        (call(self.handle(), Some(&mut result)) == Status::Ok).then(|| unsafe { result.assume_init() })
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.read(|it, event| quayside_poll(it, event))
    }

    pub fn next_frame(&mut self) {
        self.frame = self.read(|it, frame| quayside_frame(it, frame));
    }

    pub fn frame(&self) -> Option<&Frame> {
        self.frame.as_ref()
    }

    pub fn bodies(&self) -> &[Body] {
        self.frame.map_or(&[], |it| unsafe { slice::from_raw_parts(it.bodies, it.body_count as usize) })
    }

    pub fn blocks(&self) -> &[Block] {
        self.frame.map_or(&[], |it| unsafe { slice::from_raw_parts(it.blocks, it.block_count as usize) })
    }

    pub fn floor_under(&mut self, [x, y, z]: [f32; 3]) -> Option<f32> {
        self.read(|it, height| quayside_floor_under(it, x, y, z, height))
    }

    pub fn zone_at(&mut self, [x, y, z]: [f32; 3], nth: u32) -> Option<Zone> {
        self.read(|it, zone| quayside_zone_at(it, x, y, z, nth, zone))
    }

    pub fn board(&mut self) -> Option<Board> {
        self.read(|it, board| quayside_board(it, board))
    }

    pub fn sample(&mut self, body: u32) -> Option<Sample> {
        self.read(|it, sample| quayside_sample(it, body, sample))
    }

    pub fn renew(&mut self, admission: &AdmissionTexts) -> Status {
        unsafe { quayside_renew(self.handle(), Some(&admission.pointers())) }
    }

    pub fn number_of(&mut self, id: &CStr, request: u64) -> Status {
        unsafe { quayside_number_of(self.handle(), id.as_ptr(), request) }
    }

    pub fn follow(&mut self, players: &[u64]) -> Status {
        unsafe { quayside_follow(self.handle(), players.as_ptr(), players.len() as u32) }
    }
}

pub fn text(field: &[c_char], length: u32) -> GString {
    let bytes = Vec::from_iter(field[..length as usize].iter().map(|&it| it as u8));
    GString::from(&*String::from_utf8_lossy(&bytes))
}

pub fn save_cues() -> Vec<u8> {
    let (mut bytes, mut length) = (Vec::new(), MaybeUninit::new(0));
    // The record may grow between two calls.
    loop {
        let status = unsafe { quayside_save_cues(bytes.as_mut_ptr(), bytes.len() as u32, Some(&mut length)) };
        bytes.resize(unsafe { length.assume_init() } as usize, 0);
        if status != Status::NotYet {
            return bytes;
        }
    }
}

pub fn recall_cues(saved: &[u8]) -> bool {
    u32::try_from(saved.len())
        .is_ok_and(|it| unsafe { quayside_recall_cues(saved.as_ptr(), it) } == Status::Ok)
}
