//! Memoization of pure functions of public values, for the simulator.
//!
//! Its nodes and clients share one thread, and each verifies the same `cluster.json` and certificates.
//! Without the feature `memoize`, every call computes its result.

#[cfg(feature = "memoize")]
pub(crate) use cache::memoize;

#[cfg(not(feature = "memoize"))]
#[inline(always)]
pub(crate) fn memoize<I, T>(_: &str, _: impl FnOnce() -> I, compute: impl FnOnce() -> T) -> T {
    compute()
}

#[cfg(any(test, feature = "memoize"))]
mod cache {
    use std::any::Any;
    use std::cell::RefCell;
    use std::collections::HashMap;

    use borsh::BorshSerialize;

    /// A full cache is cleared. The largest entry is a verifying key with its table of 60 KiB.
    pub(super) const MAX_ENTRY_COUNT: usize = 4096;

    thread_local! {
        static RESULTS: RefCell<HashMap<Vec<u8>, Box<dyn Any>>> = RefCell::default();
    }

    /// Returns `compute()`, or its earlier result for the same `function_name` and input.
    ///
    /// `get_input` must return everything on which the result depends, and no secret.
    pub(crate) fn memoize<I: BorshSerialize, T: Clone + 'static>(
        function_name: &str,
        get_input: impl FnOnce() -> I,
        compute: impl FnOnce() -> T,
    ) -> T {
        let key = borsh::to_vec(&(function_name, get_input())).expect("a Vec accepts all writes");
        let cached_result = RESULTS.with_borrow(|it| it.get(&key)?.downcast_ref().cloned());
        cached_result.unwrap_or_else(|| {
            let result = compute();
            RESULTS.with_borrow_mut(|results| {
                if results.len() == MAX_ENTRY_COUNT {
                    results.clear();
                }
                results.insert(key, Box::new(result.clone()));
            });
            result
        })
    }
}

#[cfg(test)]
mod tests {
    use super::cache::{MAX_ENTRY_COUNT, memoize};

    #[test]
    fn result_is_reused_only_for_the_same_function_and_input() {
        assert_eq!(memoize("first", || ("a", "bc"), || 1), 1);
        assert_eq!(memoize("first", || ("a", "bc"), || 2), 1);
        assert_eq!(memoize("first", || ("ab", "c"), || 3), 3);
        assert_eq!(memoize("second", || ("a", "bc"), || 4), 4);
    }

    #[test]
    fn full_cache_is_cleared() {
        (0..=MAX_ENTRY_COUNT).for_each(|index| assert!(memoize("name", || index, || true)));
        assert!(!memoize("name", || 0_usize, || false));
    }
}
