//! What a shard keeps for each body.
//!
//! Inputs come in no order of body, and the accounts do not fit the processor's cache. So a batch first looks up
//! where each of its accounts is, in a small table, and then prefetches each account a few inputs before it needs it.

use std::ops::{Index, IndexMut};

use quayside_cluster::prefetch::prefetch;
use quayside_cluster::protocol::ids::Epoch;
use quayside_world::{BodyId, InputNumber, Tick};
use rustc_hash::FxHashMap;

use super::answer_window::{Age, AnswerWindow};
use super::recent::Position;

/// How many inputs ahead an account is prefetched: about as many as are handled in one read of main memory.
const AHEAD: usize = 12;

#[derive(Debug, Default)]
#[repr(align(64))]
pub struct Account {
    pub answer_window: AnswerWindow,
    /// No accepted input is for a later tick.
    pub reach: Tick,
    pub closed: bool,
    /// It may be trying to move: no lapse or newer input is known to have stopped it.
    pub active: bool,
    /// When it was last answered, or closed.
    pub touched: Age,
    /// The highest number that was accepted. It tells which session gave the intent, as a refused input gives none.
    pub accepted: InputNumber,
    /// For how many ticks before `touched` it has had only refusals, up to the most that fits.
    pub refused_for: u8,
}

impl Account {
    pub fn note_refusal(&mut self, age: Age) {
        let since = u8::try_from(age.0 - self.touched.0).unwrap_or(u8::MAX);
        (self.touched, self.refused_for) = (age, self.refused_for.saturating_add(since));
    }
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
pub struct AccountSlot(u32);

#[derive(Debug, Default)]
pub struct Accounts {
    account_slots: FxHashMap<BodyId, AccountSlot>,
    accounts: Vec<Account>,
    /// The position of each account's latest input. A pull reads nothing else, so these are kept together.
    latest: Vec<Position>,
    free: Vec<AccountSlot>,
}

impl Accounts {
    #[inline]
    pub fn find(&self, body: BodyId) -> Option<AccountSlot> {
        self.account_slots.get(&body).copied()
    }

    #[inline]
    pub fn find_or_open(&mut self, body: BodyId) -> AccountSlot {
        self.find(body).unwrap_or_else(|| self.open(body))
    }

    #[cold]
    fn open(&mut self, body: BodyId) -> AccountSlot {
        let account_slot = self.free.pop().unwrap_or_else(|| {
            self.accounts.push(Account::default());
            self.latest.push(Position::default());
            AccountSlot(self.accounts.len() as u32 - 1)
        });
        self.account_slots.insert(body, account_slot);
        account_slot
    }

    pub fn forget(&mut self, body: BodyId) {
        if let Some(account_slot) = self.account_slots.remove(&body) {
            self[account_slot] = Account::default();
            self.link(account_slot, |_| Position::default());
            self.free.push(account_slot);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (BodyId, &Account)> {
        self.account_slots.iter().map(|(&body, &account_slot)| (body, &self[account_slot]))
    }

    #[inline]
    pub fn latest(&self, body: BodyId) -> Option<Position> {
        Some(self.latest[self.find(body)?.0 as usize])
    }

    /// `push` is given the position of the account's latest input, and gives that of the next.
    #[inline]
    pub fn link(&mut self, account_slot: AccountSlot, push: impl FnOnce(Position) -> Position) {
        let latest = &mut self.latest[account_slot.0 as usize];
        *latest = push(*latest);
    }

    /// Prefetches one of the accounts that are `coming`, and the latest page of answers of a nearer one.
    #[inline]
    pub fn prefetch(&self, coming: &[AccountSlot]) {
        let account = |ahead: usize| coming.get(ahead).map(|&account_slot| &self[account_slot]);
        account(2 * AHEAD).into_iter().for_each(prefetch);
        account(AHEAD).into_iter().for_each(|account| account.answer_window.prefetch());
    }
}

impl Index<AccountSlot> for Accounts {
    type Output = Account;

    #[inline]
    fn index(&self, account_slot: AccountSlot) -> &Account {
        &self.accounts[account_slot.0 as usize]
    }
}

impl IndexMut<AccountSlot> for Accounts {
    #[inline]
    fn index_mut(&mut self, account_slot: AccountSlot) -> &mut Account {
        &mut self.accounts[account_slot.0 as usize]
    }
}
