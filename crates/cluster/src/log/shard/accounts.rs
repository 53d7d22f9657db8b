//! What a shard keeps for each body.
//!
//! Inputs come in no order of body, and the accounts do not fit the processor's cache. So a batch first looks up
//! where each of its accounts is, in a small table, and then prefetches each account a few inputs before it needs it.

use std::ops::{Index, IndexMut};

use quayside_world::{BodyId, InputNumber, Tick};
use rustc_hash::FxHashMap;

use super::ledger::{Age, Ledger};
use super::recent::Position;
use crate::message::Epoch;
use crate::warm::warm;

/// How many inputs ahead an account is prefetched: about as many as are handled in one read of main memory.
const AHEAD: usize = 12;

#[derive(Debug, Default)]
#[repr(align(64))]
pub struct Account {
    pub ledger: Ledger,
    /// No accepted input is for a later tick.
    pub reach: Tick,
    pub closed: bool,
    /// It may be trying to move: no lapse or newer input is known to have stopped it.
    pub active: bool,
    /// When it was last answered, or closed.
    pub touched: Age,
}

/// Where a body that was taken over passed from its earlier sessions to the present one.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    /// The numbers up to this one are the earlier sessions', and those after it the present one's.
    pub last_input: InputNumber,
}

const _: () = assert!(size_of::<Account>() == 64, "an account is one line of the cache");

/// Where an account is, for as long as it is open.
#[derive(Clone, Copy, Debug)]
pub struct Folio(u32);

#[derive(Debug, Default)]
pub struct Accounts {
    folios: FxHashMap<BodyId, Folio>,
    accounts: Vec<Account>,
    /// The position of each account's latest input. A pull reads nothing else, so these are kept together.
    latest: Vec<Position>,
    free: Vec<Folio>,
}

impl Accounts {
    #[inline]
    pub fn find(&self, body: BodyId) -> Option<Folio> {
        self.folios.get(&body).copied()
    }

    #[inline]
    pub fn find_or_open(&mut self, body: BodyId) -> Folio {
        self.find(body).unwrap_or_else(|| self.open(body))
    }

    #[cold]
    fn open(&mut self, body: BodyId) -> Folio {
        let folio = self.free.pop().unwrap_or_else(|| {
            self.accounts.push(Account::default());
            self.latest.push(Position::default());
            Folio(self.accounts.len() as u32 - 1)
        });
        self.folios.insert(body, folio);
        folio
    }

    pub fn forget(&mut self, body: BodyId) {
        if let Some(folio) = self.folios.remove(&body) {
            self[folio] = Account::default();
            self.link(folio, |_| Position::default());
            self.free.push(folio);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (BodyId, &Account)> {
        self.folios.iter().map(|(&body, &folio)| (body, &self[folio]))
    }

    #[inline]
    pub fn latest(&self, body: BodyId) -> Option<Position> {
        Some(self.latest[self.find(body)?.0 as usize])
    }

    /// `push` is given the position of the account's latest input, and gives that of the next.
    #[inline]
    pub fn link(&mut self, folio: Folio, push: impl FnOnce(Position) -> Position) {
        let latest = &mut self.latest[folio.0 as usize];
        *latest = push(*latest);
    }

    /// Prefetches one of the accounts that are `coming`, and the latest page of answers of a nearer one.
    #[inline]
    pub fn warm(&self, coming: &[Folio]) {
        let account = |ahead: usize| coming.get(ahead).map(|&folio| &self[folio]);
        account(2 * AHEAD).into_iter().for_each(warm);
        account(AHEAD).into_iter().for_each(|account| account.ledger.warm());
    }
}

impl Index<Folio> for Accounts {
    type Output = Account;

    #[inline]
    fn index(&self, folio: Folio) -> &Account {
        &self.accounts[folio.0 as usize]
    }
}

impl IndexMut<Folio> for Accounts {
    #[inline]
    fn index_mut(&mut self, folio: Folio) -> &mut Account {
        &mut self.accounts[folio.0 as usize]
    }
}
