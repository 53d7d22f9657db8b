//! The objects that JavaScript holds by their handles.

use std::any::Any;
use std::cell::RefCell;

use slab::Slab;

use crate::exports;

thread_local! {
    static OBJECTS: RefCell<Slab<Option<Box<dyn Any>>>> = const { RefCell::new(Slab::new()) };
}

pub fn keep(object: impl Any) -> usize {
    OBJECTS.with_borrow_mut(|objects| objects.insert(Some(Box::new(object))))
}

/// The object is out of the table meanwhile. So a panic, which unwinds nothing here, loses that object and no other.
pub fn with<T: Any, R>(handle: usize, work: impl FnOnce(&mut T) -> R) -> R {
    let mut object = swap(handle, None).expect("no earlier call on it has panicked");
    let result = work(object.downcast_mut().expect("the handle is of this type"));
    swap(handle, Some(object));
    result
}

#[inline(never)]
fn swap(handle: usize, object: Option<Box<dyn Any>>) -> Option<Box<dyn Any>> {
    OBJECTS.with_borrow_mut(|objects| std::mem::replace(objects.get_mut(handle)?, object))
}

exports! {
    fn forget(handle: usize) {
        drop(OBJECTS.with_borrow_mut(|objects| objects.try_remove(handle)))
    }
}
