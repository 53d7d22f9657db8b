use std::mem::MaybeUninit;

use crate::{Status, quayside_recall_cues, quayside_save_cues};

#[test]
fn saved_cues_are_copied_only_where_they_fit_and_are_taken_back() {
    let (mut bytes, mut length) = (vec![0; 1 << 20], MaybeUninit::new(0));
    unsafe {
        assert_eq!(quayside_save_cues(bytes.as_mut_ptr(), 3, Some(&mut length)), Status::NotYet);
        assert!(length.assume_init() > 3 && bytes.iter().all(|&it| it == 0));
        assert_eq!(quayside_save_cues(bytes.as_mut_ptr(), 1 << 20, Some(&mut length)), Status::Ok);
        assert_eq!(quayside_recall_cues(bytes.as_ptr(), length.assume_init() - 1), Status::BadArgument);
        assert_eq!(quayside_recall_cues(bytes.as_ptr(), length.assume_init()), Status::Ok);
    }
}
